//! Where the online players are, going by the `sail` tasks drawn so far. This is what "near" means.

use rand::Rng;
use rand::seq::index;
use tidefall::Size;

pub struct Sea {
    /// Each player's sector, and its place in that sector's crowd if it is online.
    berths: Vec<(u32, Option<usize>)>,
    crowds: Vec<Vec<u32>>,
}

impl Sea {
    /// Everybody is where a new world puts them.
    pub fn new(size: Size) -> Sea {
        let mut sea = Sea::empty(size);
        (0..size.players).for_each(|player| sea.sail(player, sea.sector_of(player)));
        sea
    }

    /// Nobody is near until they have sailed.
    pub fn empty(size: Size) -> Sea {
        let berths = (0..size.players).map(|player| (player % size.sectors(), None)).collect();
        Sea { berths, crowds: vec![Vec::new(); size.sectors() as usize] }
    }

    pub fn sector_of(&self, player: u32) -> u32 {
        self.berths[player as usize].0
    }

    pub fn sail(&mut self, player: u32, sector: u32) {
        if let (old, Some(place)) = self.berths[player as usize] {
            let crowd = &mut self.crowds[old as usize];
            crowd.swap_remove(place);
            if let Some(&moved) = crowd.get(place) {
                self.berths[moved as usize].1 = Some(place);
            }
        }
        let crowd = &mut self.crowds[sector as usize];
        self.berths[player as usize] = (sector, Some(crowd.len()));
        crowd.push(player);
    }

    /// Somebody else in the same sector, or anybody online if `me` is alone.
    pub fn near(&self, me: u32, rng: &mut impl Rng) -> u32 {
        self.neighbour(me, rng.random_range(0..self.neighbours(me)))
    }

    /// As many different near players as are `wanted`, or all that there are.
    pub fn several_near(&self, me: u32, wanted: usize, rng: &mut impl Rng) -> Box<[u32]> {
        let neighbours = self.neighbours(me);
        index::sample(rng, neighbours, wanted.min(neighbours)).iter().map(|n| self.neighbour(me, n)).collect()
    }

    fn neighbours(&self, me: u32) -> usize {
        match self.crowds[self.sector_of(me) as usize].len() {
            1 => self.berths.len() - 1,
            crowd => crowd - 1,
        }
    }

    fn neighbour(&self, me: u32, nth: usize) -> u32 {
        let (sector, place) = self.berths[me as usize];
        match &self.crowds[sector as usize][..] {
            [_alone] => nth as u32 + u32::from(nth as u32 >= me),
            crowd => crowd[nth + usize::from(nth >= place.expect("a player sails first"))],
        }
    }
}
