//! One type, as three builds of a game have it. A process knows only its own build's.

/// The same tasks for each `Hero`.
macro_rules! tasks {
    ($money:ident) => {
        #[task]
        fn enlist(tx: &mut Tx, hero: Ref<Hero>, value: Hero) -> Result<()> {
            tx.create(hero, value)
        }

        #[task]
        fn show(tx: &mut Tx, hero: Ref<Hero>) -> Result<Hero> {
            Ok(Hero::clone(&*tx.read(hero)?))
        }

        #[task]
        fn earn(tx: &mut Tx, hero: Ref<Hero>) -> Result<()> {
            tx.write(hero).map(|mut hero| hero.$money += 1)
        }

        #[task]
        fn earn_later(tx: &mut Tx, hero: Ref<Hero>) -> Result<()> {
            tx.schedule(earn(hero)).map(drop)
        }

        #[task]
        fn sharpen(tx: &mut Tx, hero: Ref<Hero>) -> Result<()> {
            tx.write(hero).map(|mut hero| hero.sword.edge += 1)
        }

        pub fn add_to(game: Game) -> Game {
            game.task(enlist).task(show).task(earn).task(earn_later).task(sharpen)
        }
    };
}

pub mod first {
    use unzoned::prelude::*;

    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(keep_unknown_fields(nested))]
    struct Hero {
        gold: u32,
        sword: Sword,
    }

    #[derive(Serialize, Deserialize, Clone)]
    struct Sword {
        edge: u32,
    }

    tasks!(gold);
}

/// Adds two fields, and a task.
pub mod wider {
    use unzoned::prelude::*;

    #[derive(Object, Serialize, Deserialize, Clone)]
    pub struct Hero {
        pub gold: u32,
        pub sword: Sword,
        pub title: String,
    }

    #[derive(Serialize, Deserialize, Clone)]
    pub struct Sword {
        pub edge: u32,
        rune: u32,
    }

    #[task]
    pub fn knight(tx: &mut Tx, hero: Ref<Hero>) -> Result<()> {
        tx.write(hero).map(|mut hero| hero.title.push_str("Sir"))
    }

    tasks!(gold);
}

/// Changes what a field means.
pub mod reworked {
    use unzoned::prelude::*;

    use super::wider::{Hero as HeroV1, Sword};

    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(version = 2, upgrade = count_in_pennies)]
    struct Hero {
        pennies: u64,
        sword: Sword,
        title: String,
    }

    fn count_in_pennies(HeroV1 { gold, sword, title }: HeroV1) -> Hero {
        Hero { pennies: 100 * u64::from(gold), sword, title }
    }

    tasks!(pennies);
}
