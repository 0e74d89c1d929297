use unzoned_api::prelude::*;

#[derive(Codec)]
struct Loud(u8);

impl Drop for Loud {
    fn drop(&mut self) {}
}

#[derive(Codec)]
struct Borrowed<'a>(&'a str);

#[derive(Codec, Serialize)]
struct Twice(u8);

fn main() {}
