//! The two questions that we ask of a model: does everything hold, and what is the shortest way to break it?

use std::fmt::{self, Debug, Display};
use std::hash::Hash;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use stateright::{Checker, Expectation, Model, Property};

/// What the checker needs of anything that is part of a state.
pub trait Value: Clone + Debug + Eq + Hash + Send + Sync + 'static {}
impl<T: Clone + Debug + Eq + Hash + Send + Sync + 'static> Value for T {}

/// A model whose actions read as sentences.
pub trait Story: Model<State: Value, Action: Value + Display> + Send + Sync + 'static {}
impl<M: Model<State: Value, Action: Value + Display> + Send + Sync + 'static> Story for M {}

/// What a search found.
#[derive(Debug)]
pub struct Verdict {
    /// Distinct states. Unless something is broken, these are all that can be reached.
    pub states: usize,
    /// Properties that must always hold and do not, each with an execution that shows it.
    pub broken: Vec<(&'static str, String)>,
    /// Properties that should hold somewhere, and did not.
    pub unreached: Vec<&'static str>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.broken.is_empty() && self.unreached.is_empty()
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states", self.states)?;
        for (property, execution) in &self.broken {
            write!(f, "\nbroken: {property}\n{execution}")?;
        }
        if self.broken.is_empty() {
            self.unreached.iter().try_for_each(|property| write!(f, "\nnever reached: {property}"))?;
        }
        Ok(())
    }
}

/// Visits every state, or stops soon after the first broken property.
pub fn check(model: impl Story, threads: usize) -> Verdict {
    let properties = Vec::from_iter(model.properties().into_iter().map(|it| (it, AtomicBool::new(false))));
    let checker = Sweep { model, properties }.checker().threads(threads).spawn_dfs().join();
    let failure = checker.discoveries().into_values().next();
    let Sweep { model, properties } = checker.model();
    let mut verdict = Verdict { states: checker.unique_state_count(), broken: vec![], unreached: vec![] };
    for (property, reached) in properties {
        match (&property.expectation, &failure) {
            (Expectation::Sometimes, _) if !reached.load(Relaxed) => verdict.unreached.push(property.name),
            (Expectation::Always, Some(path)) if !(property.condition)(model, path.last_state()) => {
                verdict.broken.push((property.name, transcript(&path.clone().into_actions())));
            }
            _ => {}
        }
    }
    verdict
}

/// A model with all of its properties rolled into one. The checker takes a lock for each property in each
/// state, and its threads would spend much of their time waiting for those.
struct Sweep<M: Model> {
    model: M,
    /// Each with whether it has held anywhere.
    properties: Vec<(Property<M>, AtomicBool)>,
}

impl<M: Story> Model for Sweep<M> {
    type State = M::State;
    type Action = M::Action;

    fn init_states(&self) -> Vec<M::State> {
        self.model.init_states()
    }

    fn actions(&self, state: &M::State, actions: &mut Vec<M::Action>) {
        self.model.actions(state, actions);
    }

    fn next_state(&self, state: &M::State, action: M::Action) -> Option<M::State> {
        self.model.next_state(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("nothing is broken", |sweep: &Self, state| {
            sweep.properties.iter().all(|(property, reached)| {
                let holds = || (property.condition)(&sweep.model, state);
                if property.expectation == Expectation::Always {
                    return holds();
                }
                if !reached.load(Relaxed) && holds() {
                    reached.store(true, Relaxed);
                }
                true
            })
        })]
    }
}

/// A shortest execution that breaks the property (or, if it should hold somewhere, reaches it), one action
/// a line. It is the same on every run.
///
/// A missing rule usually allows many bad executions. To ask for a certain one, give the actions that mark
/// it out as `milestones`, in order. The checker finds the rest.
pub fn shortest<M: Story>(model: M, property: &'static str, milestones: &'static [&str]) -> Option<String> {
    let property = model.property(property);
    let checker = Hunt { model, property, milestones }.checker().spawn_bfs().join();
    checker.discoveries().into_values().next().map(|path| transcript(&path.into_actions()))
}

fn transcript(actions: &[impl Display]) -> String {
    actions.iter().map(|action| format!("{action}\n")).collect()
}

/// A model with just one of its properties. While the checker has others to look for, it replaces a
/// short discovery by the longer ones that follow.
struct Hunt<M: Model> {
    model: M,
    property: Property<M>,
    milestones: &'static [&'static str],
}

impl<M: Story> Model for Hunt<M> {
    /// With the number of milestones passed.
    type State = (M::State, usize);
    type Action = M::Action;

    fn init_states(&self) -> Vec<Self::State> {
        self.model.init_states().into_iter().map(|state| (state, 0)).collect()
    }

    fn actions(&self, (state, _): &Self::State, actions: &mut Vec<M::Action>) {
        self.model.actions(state, actions);
    }

    fn next_state(&self, (state, passed): &Self::State, action: M::Action) -> Option<Self::State> {
        let next = self.model.next_state(state, action.clone())?;
        let passes = self.milestones.get(*passed).is_some_and(|milestone| *milestone == action.to_string());
        Some((next, passed + usize::from(passes)))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::sometimes(self.property.name, |hunt: &Self, (state, passed)| {
            let wanted = hunt.property.expectation == Expectation::Sometimes;
            *passed == hunt.milestones.len() && (hunt.property.condition)(&hunt.model, state) == wanted
        })]
    }
}
