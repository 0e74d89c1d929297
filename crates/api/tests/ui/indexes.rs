use unzoned_api::prelude::*;

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(price)]
struct Unnamed { price: u64 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = (sort, prise))]
struct Misspelt { sort: Sort, price: u64 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = price, by_price = (sort, price))]
struct Twice { sort: Sort, price: u64 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = uniq(price))]
struct Keyword { price: u64 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = price, since = 2)]
struct Early { price: u64 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_weight = weight)]
struct Floating { weight: f32 }

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = (sort, price))]
struct Lot { sort: Sort, price: u64 }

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
