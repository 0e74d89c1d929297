//! A disk that follows a trace of system calls, and knows what of them has been synced.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use rand::rngs::StdRng;

const SECTOR: usize = 512;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Folders {
    /// As ext4 and XFS: names become durable in order, and any sync takes all earlier ones with it.
    Journalled,
    /// All that POSIX promises: a name is durable once its folder has been synced.
    Strict,
}

#[derive(Clone)]
enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

#[derive(Clone, Default)]
struct Bytes {
    data: Vec<u8>,
    size: usize,
}

impl Bytes {
    fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Write(at, bytes) => {
                let end = at + bytes.len();
                self.data.resize(self.data.len().max(end), 0);
                self.data[*at..end].copy_from_slice(bytes);
                self.size = self.size.max(end);
            }
            Edit::Resize(size) => {
                self.data.truncate(*size);
                self.size = *size;
            }
        }
    }
}

#[derive(Clone, Default)]
struct Inode {
    first_name: String,
    is_folder: bool,
    durable: Bytes,
    size: usize,
    pending: Vec<(usize, Edit)>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
}

/// One atomic change of names: folder, name, and the file that it names from now on.
type Naming = Vec<(usize, String, Option<usize>)>;

pub struct Model {
    pub never_synced: Option<&'static str>,
    folders: Folders,
    root: String,
    inodes: Vec<Inode>,
    namings: Vec<(usize, Naming)>,
    /// File, position, and whether it appends.
    open: HashMap<i64, (usize, usize, bool)>,
}

fn rename(names: &mut BTreeMap<String, usize>, name: &str, to: Option<usize>) {
    match to {
        Some(inode) => names.insert(name.into(), inode),
        None => names.remove(name),
    };
}

impl Model {
    pub fn of(folders: Folders, root: &Path) -> Model {
        let root_name = root.to_str().unwrap().into();
        let mut model = Model {
            never_synced: None,
            folders,
            root: root_name,
            inodes: vec![],
            namings: vec![],
            open: HashMap::new(),
        };
        model.load(root);
        model
    }

    fn load(&mut self, path: &Path) -> usize {
        let id = self.inodes.len();
        self.inodes.push(Inode { is_folder: path.is_dir(), ..Inode::default() });
        if path.is_dir() {
            for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
                let child = self.load(&entry.path());
                self.inodes[id].names.insert(entry.file_name().into_string().unwrap(), child);
            }
            self.inodes[id].durable_names = self.inodes[id].names.clone();
        } else {
            let mut data = fs::read(path).unwrap();
            let size = data.len();
            while data.ends_with(&[0; 4096]) {
                data.truncate(data.len() - 4096);
            }
            (self.inodes[id].durable, self.inodes[id].size) = (Bytes { data, size }, size);
        }
        id
    }

    /// The folder and the name. The root is `.` in itself.
    fn place(&self, base: &str, path: &str) -> Option<(usize, String)> {
        let (mut at, rest) = match path.starts_with('/') {
            true => (0, path.strip_prefix(&self.root)?),
            false => (self.open.get(&base.parse().ok()?)?.0, path),
        };
        let mut parts: Vec<_> = rest.split('/').filter(|part| !part.is_empty()).collect();
        let Some(last) = parts.pop() else { return Some((at, ".".into())) };
        for part in parts {
            at = *self.inodes[at].names.get(part)?;
        }
        Some((at, last.into()))
    }

    fn name(&mut self, time: usize, naming: Naming) {
        naming.iter().for_each(|(folder, name, to)| rename(&mut self.inodes[*folder].names, name, *to));
        self.namings.push((time, naming));
    }

    fn create(&mut self, time: usize, (folder, name): (usize, String), is_folder: bool) -> usize {
        self.inodes.push(Inode { first_name: name.clone(), is_folder, ..Inode::default() });
        self.name(time, vec![(folder, name, Some(self.inodes.len() - 1))]);
        self.inodes.len() - 1
    }

    fn edit(&mut self, time: usize, inode: usize, edit: Edit) {
        let inode = &mut self.inodes[inode];
        inode.size = match &edit {
            Edit::Write(at, bytes) => inode.size.max(at + bytes.len()),
            Edit::Resize(size) => *size,
        };
        inode.pending.push((time, edit));
    }

    fn sync(&mut self, began: usize, id: usize) {
        if self.never_synced.is_some_and(|ending| self.inodes[id].first_name.ends_with(ending)) {
            return;
        }
        let Inode { durable, pending, .. } = &mut self.inodes[id];
        pending.extract_if(.., |(time, _)| *time < began).for_each(|(_, edit)| durable.apply(&edit));
        // A sync of a file's data commits the journal only if the file is new, or the like.
        let commits_journal = self.folders == Folders::Journalled
            && (self.inodes[id].is_folder
                || self.namings.iter().any(|(_, naming)| naming.iter().any(|it| it.2 == Some(id))));
        let covered = |(time, naming): &mut (usize, Naming)| {
            *time < began && (commits_journal || naming.iter().any(|(folder, ..)| *folder == id))
        };
        for (_, naming) in self.namings.extract_if(.., covered) {
            for (folder, name, to) in naming {
                rename(&mut self.inodes[folder].durable_names, &name, to);
            }
        }
    }

    pub fn call(&mut self, began: usize, time: usize, call: &str, args: &[&str], result: i64) {
        let bytes = |at: usize| -> Vec<u8> {
            let digit = |c: u8| (c as char).to_digit(16).unwrap() as u8;
            args[at].trim_matches('"').as_bytes().chunks(4).map(|c| 16 * digit(c[2]) + digit(c[3])).collect()
        };
        let text = |at| String::from_utf8(bytes(at)).unwrap();
        let fd = args[0].parse().unwrap_or(-1);
        let file = self.open.get(&fd).copied();
        match (call, file) {
            ("openat", _) => {
                let place = self.place(args[0], &text(1));
                self.open.remove(&result);
                let Some((folder, name)) = place else { return };
                let found = self.inodes[folder].names.get(&name).copied();
                let inode = match found {
                    _ if name == "." => folder,
                    Some(inode) => inode,
                    None if args[2].contains("O_CREAT") => self.create(time, (folder, name), false),
                    None => return,
                };
                if args[2].contains("O_TRUNC") && found.is_some() {
                    self.edit(time, inode, Edit::Resize(0));
                }
                self.open.insert(result, (inode, 0, args[2].contains("O_APPEND")));
            }
            ("write", Some((inode, at, appends))) => {
                let at = if appends { self.inodes[inode].size } else { at };
                self.edit(time, inode, Edit::Write(at, bytes(1)[..result as usize].to_vec()));
                self.open.insert(fd, (inode, at + result as usize, appends));
            }
            ("pwrite64", Some((inode, ..))) => {
                self.edit(time, inode, Edit::Write(args[3].parse().unwrap(), bytes(1)))
            }
            ("lseek", Some((inode, _, appends))) => {
                self.open.insert(fd, (inode, result as usize, appends));
            }
            ("ftruncate", Some((inode, ..))) => {
                self.edit(time, inode, Edit::Resize(args[1].parse().unwrap()))
            }
            ("fsync" | "fdatasync", Some((inode, ..))) => self.sync(began, inode),
            ("mkdir", _) => drop(self.place("", &text(0)).map(|place| self.create(time, place, true))),
            ("unlink" | "rmdir" | "unlinkat", _) => {
                let path = text(usize::from(call == "unlinkat"));
                let Some((folder, name)) = self.place(args[0], &path) else { return };
                self.name(time, vec![(folder, name, None)]);
            }
            ("rename" | "renameat" | "renameat2", _) => {
                let (from, to) = if call == "rename" { (0, 1) } else { (1, 3) };
                let (from, to) = (self.place("", &text(from)).unwrap(), self.place("", &text(to)).unwrap());
                let inode = self.inodes[from.0].names[&from.1];
                self.name(time, vec![(from.0, from.1, None), (to.0, to.1, Some(inode))]);
            }
            _ => {}
        }
    }

    /// Writes out a state that a power cut could leave now.
    pub fn cut(&self, random: &mut StdRng, to: &Path) {
        let mut names: Vec<_> = self.inodes.iter().map(|inode| inode.durable_names.clone()).collect();
        let prefix = random.random_range(..=self.namings.len());
        for (at, (_, naming)) in self.namings.iter().enumerate() {
            if if self.folders == Folders::Journalled { at < prefix } else { random.random() } {
                naming.iter().for_each(|(folder, name, to)| rename(&mut names[*folder], name, *to));
            }
        }
        let mut todo = vec![(0, to.to_owned())];
        while let Some((id, path)) = todo.pop() {
            let inode = &self.inodes[id];
            if inode.is_folder {
                fs::create_dir_all(&path).unwrap();
                todo.extend(names[id].iter().map(|(name, &child)| (child, path.join(name))));
                continue;
            }
            // The size is one that the file had, and each sector is as it was at some moment.
            let (mut old, mut new) = (inode.durable.clone(), inode.durable.clone());
            let reached = match random.random_ratio(2, 3) {
                true => inode.pending.len(),
                false => random.random_range(..=inode.pending.len()),
            };
            let sector = [SECTOR, 4096][random.random_range(0..2)];
            let chance = [0.0, 0.5, 0.8, 0.95, 0.99, 1.0][random.random_range(0..6)];
            for (_, edit) in &inode.pending[..reached] {
                new.apply(edit);
                match edit {
                    Edit::Resize(_) => old.apply(edit),
                    Edit::Write(at, bytes) => {
                        for start in (at / sector * sector..at + bytes.len()).step_by(sector) {
                            if random.random_bool(chance) {
                                let end = new.data.len().min(start + sector);
                                old.apply(&Edit::Write(start, new.data[start..end].to_vec()));
                            }
                        }
                    }
                }
            }
            let file = fs::File::create(path).unwrap();
            file.write_all_at(&old.data, 0).unwrap();
            file.set_len(new.size as u64).unwrap();
        }
    }
}
