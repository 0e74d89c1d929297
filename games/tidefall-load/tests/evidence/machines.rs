//! The table as three machines would see it. Player N is on machine N % 3, and all that they share is summaries.

use tidefall_load::audit::must_read;
use tidefall_load::fleet::run::{Run, Stay};
use tidefall_load::fleet::survey::Surveyor;
use tidefall_load::fleet::{Span, Summary, combine};
use tidefall_load::history::Record;
use tidefall_load::part::Part;
use tidefall_load::play::{Played, Script, Share};
use tidefall_load::report::Report;
use tidefall_load::traffic::SECOND_US;
use tidefall_load::world::batches::lane_of;

use crate::table::{SIZE, Table};

#[derive(Default)]
pub struct Machines {
    pub files: Vec<Vec<u8>>,
    pub world_was_used: bool,
    now_unix_us: u64,
}

impl Machines {
    /// What `combine` says of one run and the audit after it: the names of the rules that are broken.
    pub fn broken_rules(table: &mut Table) -> Vec<String> {
        let mut machines = Machines::default();
        machines.end_run(table);
        machines.audit(table);
        rules(&machines.report())
    }

    pub fn end_run(&mut self, table: &mut Table) {
        self.now_unix_us += 100 * SECOND_US;
        let records = std::mem::take(&mut table.records);
        for share in Share::ALL.split(3) {
            let part = part(&records, share, self.now_unix_us, !self.world_was_used);
            self.keep(Summary::Run(Box::new(Run::of(&part, None).unwrap())));
        }
        self.world_was_used = true;
    }

    pub fn audit(&mut self, table: &mut Table) {
        self.now_unix_us += 100 * SECOND_US;
        let world = table.survey();
        for share in Share::ALL.split(3) {
            let mut surveyor = Surveyor::new(SIZE, share);
            let read = world.iter().filter(|(it, _)| must_read(SIZE, share, *it, lane_of(SIZE, *it)));
            read.for_each(|(object, found)| surveyor.take(*object, found.clone()));
            let span = Span { began_unix_us: self.now_unix_us, ended_unix_us: self.now_unix_us + 1 };
            self.keep(Summary::Audit { span, survey: Box::new(surveyor.finish()) });
        }
    }

    pub fn keep(&mut self, summary: Summary) {
        self.files.push(postcard::to_stdvec(&summary).unwrap());
    }

    pub fn try_report(&self) -> anyhow::Result<Report> {
        combine(self.files.iter().rev().map(|file| postcard::from_bytes(file).unwrap()).collect(), None)
    }

    pub fn report(&self) -> Report {
        self.try_report().inspect(|report| print!("{}", report.verdict)).unwrap()
    }
}

pub fn part(records: &[Record], share: Share, start_unix_us: u64, world_looked_new: bool) -> Part {
    let history = records.iter().filter(|record| share.place(record.player).is_some()).collect();
    let login = Span { began_unix_us: 0, ended_unix_us: 0 };
    Part {
        script: Script::Trace { path: "".into(), size: SIZE, timed_us: 0..20 * SECOND_US },
        share,
        start_unix_us,
        stay: Stay { world_looked_new, login, left_unix_us: start_unix_us + 20 * SECOND_US },
        played: Played { history, ..Played::default() },
        machines: Vec::new(),
        opening: None,
        nodes: Vec::new(),
    }
}

/// The check's, and then the audit's. Either may be `not done`.
pub fn rules(report: &Report) -> Vec<String> {
    let outcomes = [&report.verdict.check, &report.verdict.audit].into_iter().filter(|it| *it != "passed");
    let anomalies = outcomes.flat_map(|outcome| match outcome.strip_prefix("FAILED ") {
        Some(anomalies) => anomalies.split("; ").collect(),
        None => vec![outcome.as_str()],
    });
    anomalies.map(|anomaly| anomaly.split([':', ',']).next().unwrap().to_owned()).collect()
}
