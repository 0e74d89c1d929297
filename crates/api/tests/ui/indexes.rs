use unzoned_api::prelude::*;

macro_rules! lots {
    ($($name:ident #[$index:meta])*) => {$(
        #[derive(Object, Serialize, Deserialize, Clone)]
        #[$index]
        struct $name { sort: Sort, price: u64, weight: f32 }
    )*};
}

lots! {
    Unnamed #[index(sort, price)]
    Misspelt #[index(by_price = (sort, prise))]
    Twice #[index(by_price = price, by_price = (sort, price))]
    Keyword #[index(by_price = uniq(price))]
    Early #[index(by_price = price, since = 2)]
    Floating #[index(by_weight = weight)]
    Lot #[index(by_price = (sort, price))]
}

#[derive(Indexable, Serialize, Deserialize, Clone)]
enum Sort { Sword }

#[derive(Indexable, Serialize, Deserialize)]
enum Renamed { #[serde(alias = "Blade")] Sword }

#[derive(Indexable)]
struct Spot { x: i32, y: i32 }

#[derive(Object, Serialize, Deserialize, Clone)]
struct Plain;

fn main() {
    _ = Lot::by_price().prefix(100u64);
    _ = Lot::by_price().range(Sort::Sword..);
    _ = unzoned_api::Handlers::new().indexes::<Plain>();
}
