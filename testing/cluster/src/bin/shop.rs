//! The game of `unzoned-shop`. `SHOP_PAYMENTS` and `SHOP_MIRROR` are the URLs of the services that it lists.

use std::process::ExitCode;
use std::time::Duration;

use unzoned::Game;
use unzoned::outside::Service;

fn main() -> ExitCode {
    let service = |variable: &str| {
        let url = std::env::var(variable).unwrap_or("http://unset.invalid".into());
        Service::at(url).header("x-secret", variable).timeout(Duration::from_secs(1))
    };
    Game::from(unzoned_shop::game(service("SHOP_PAYMENTS"))).service("mirror", service("SHOP_MIRROR")).main()
}
