//! Loopback addresses that no other test on this machine has.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

/// No node has this address.
const CLAIM_HOST: u8 = 254;
const CLAIM_PORT: u16 = 9700;

/// `127.x.y.*`. A listener holds it, so it stays taken while its nodes are down.
pub struct Subnet {
    prefix: [u8; 2],
    _claim: TcpListener,
}

impl Subnet {
    pub fn any() -> Result<Subnet> {
        Subnet::claim((0..100).map(|_| [rand::random_range(2..=254), rand::random()]))
    }

    /// Takes the first that is free.
    fn claim(prefixes: impl IntoIterator<Item = [u8; 2]>) -> Result<Subnet> {
        let claim = |prefix @ [x, y]: [u8; 2]| {
            let listener = TcpListener::bind((Ipv4Addr::new(127, x, y, CLAIM_HOST), CLAIM_PORT)).ok()?;
            Some(Subnet { prefix, _claim: listener })
        };
        prefixes.into_iter().find_map(claim).context("cannot listen on any loopback address that was tried")
    }

    pub fn address(&self, host: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.prefix[0], self.prefix[1], host)
    }
}

// Other systems have only one loopback address.
#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn two_rigs_that_draw_the_same_addresses_get_different_ones() {
        let draws = || (0..=255).map(|y| [1, y]);
        let [first, second] = [draws(), draws()].map(|draws| Subnet::claim(draws).unwrap());
        assert_ne!(first.address(1), second.address(1));
    }
}
