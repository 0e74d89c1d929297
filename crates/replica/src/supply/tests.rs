use raft::eraftpb::{self, Entry, MessageType};

use super::*;
use crate::Wish;
use crate::log::{Identity, Log, size_of};
use crate::message::Annex;

const LEADER: ReplicaId = ReplicaId(1);
const LEARNER: ReplicaId = ReplicaId(2);

/// Runs Raft and the disk until both are idle. Returns the entries that went to the learner.
fn settle(group: &mut Group, disk: &mut Vec<Entry>) -> Vec<Entry> {
    loop {
        group.log_mut().pace.tick(usize::MAX, 1);
        group.advance(&mut Vec::new()).unwrap();
        match group.writer.poll_request(Time(0)).or_else(|| group.log_mut().spill.poll_read()) {
            Some(DiskRequest::Append(append)) => {
                disk.extend(append.entries);
                group.writer.handle_synced(Time(0));
            }
            Some(DiskRequest::ReadLog { indexes, .. }) => {
                let entries = disk.iter().filter(|it| indexes.contains(&it.index)).take(7);
                group.handle_log_read(indexes.start, entries.cloned().collect());
            }
            _ if group.has_work() => {}
            _ => break,
        }
    }
    let entries_in = |(_, message)| match message {
        Message::Raft(message, _) => message.entries.into_vec(),
        _ => Vec::new(),
    };
    group.outbox.drain(..).flat_map(entries_in).collect()
}

fn acknowledge(group: &mut Group, index: u64) {
    let (msg_type, from, to, term) = (MessageType::MsgAppendResponse, LEARNER.0, LEADER.0, group.term());
    let annex = Annex { marks: Vec::from_iter(group.marks.at(index)), ..Annex::default() };
    group.step(Time(0), eraftpb::Message { msg_type, from, to, term, index, ..Default::default() }, &annex);
}

#[test]
fn the_log_that_is_kept_for_a_slow_replica_takes_little_memory_and_reaches_it_whole() {
    let in_memory = keep_for_a_slow_replica(2000, 10_000, false);
    assert!(in_memory <= 800_000, "the log takes {in_memory} bytes");
}

#[test]
fn after_a_snapshot_in_vain_there_is_room_for_more_small_entries() {
    assert!(keep_for_a_slow_replica(70_000, 8, true) > LEAST_MEMORY_BYTES);
}

/// Checks that it gets them all. Returns the memory that the log took.
fn keep_for_a_slow_replica(count: u64, bytes: usize, has_pulled_in_vain: bool) -> usize {
    let config = &Config { checkpoint_bytes: 100_000, retained_log_bytes: 100_000, ..Config::default() };
    let setting = &Setting {
        now: Time(0),
        unix_s: 0,
        config,
        wish: &Wish::new(Vec::new(), unzoned_wire::Stage::Open),
        turn: 0,
        may_wait: true,
        world_opened: true,
        stopping: false,
        keeps_lead: false,
        is_warm: true,
        fitness: None,
        released: Default::default(),
    };
    let (mut log, mut supply, mut disk) = (Log::default(), Supply::default(), Vec::new());
    (log.state.membership.voters, log.state.membership.learners) = (vec![LEADER], vec![LEARNER]);
    log.state.identity = Some(Identity::new(LEADER, 0));
    let mut group = Group::new(LEADER.node(), 0, log, 0).unwrap();
    while !group.is_leader() {
        group.tick(Time(0), Duration::from_millis(25), 0);
    }
    let mut received = settle(&mut group, &mut disk);
    acknowledge(&mut group, 0);
    if has_pulled_in_vain {
        supply.retention.note_chunk(LEARNER.node(), 1 << 30);
        supply.retention.note_dropped(1 << 20);
        supply.retention.note_chunk(LEARNER.node(), 0);
        supply.retention.note_first_pull(config, LEARNER.node());
    }
    // As after the snapshot of a large cell.
    supply.retention.note_chunk(LEARNER.node(), 1 << 30);

    let data = |index: u64| index.to_le_bytes().repeat(bytes / 8);
    for index in 2..=count {
        group.propose(data(index));
        received.extend(settle(&mut group, &mut disk));
        if index % (count / 200) == 0 {
            let checkpoint = Checkpoint { index, term: group.term(), books: Default::default() };
            if let [DiskRequest::Truncate { before }, _] =
                supply.truncate(setting, &mut group, checkpoint, None, false)
            {
                disk.retain(|it| it.index >= before);
            }
        }
    }
    let in_memory: usize = group.log().after(group.log().base().index).map(size_of).sum();

    while received.len() < count as usize {
        acknowledge(&mut group, received.len() as u64);
        let more = settle(&mut group, &mut disk);
        assert!(!more.is_empty(), "nothing follows entry {}", received.len());
        received.extend(more);
    }
    assert!((2..).zip(&received[1..]).all(|(index, it)| it.index == index && it.data == data(index)));
    in_memory
}
