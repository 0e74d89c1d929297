//! The file of the running program. It is read in pieces, since with its debug information it may be larger than the
//! node's memory.

use std::fs::File;
use std::io::Read;
use std::sync::LazyLock;

use xxhash_rust::xxh3::Xxh3;

const PIECE_BYTES: usize = 64 << 10;

fn open() -> Option<File> {
    // The link leads to the program that runs, even if an upgrade has replaced its file.
    File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?)).ok()
}

/// Tells this program from any other.
pub fn hash() -> u32 {
    static HASH: LazyLock<u64> = LazyLock::new(|| hash_of_file().unwrap_or_else(hash_as_loaded));
    *HASH as u32
}

fn hash_of_file() -> Option<u64> {
    let (mut program, mut hasher, mut piece) = (open()?, Xxh3::new(), vec![0; PIECE_BYTES]);
    while let count @ 1.. = program.read(&mut piece).ok()? {
        hasher.update(&piece[..count]);
    }
    Some(hasher.digest())
}

/// For a program that may be run and not read. It covers the code and the constants, which are the same wherever they are loaded.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn hash_as_loaded() -> u64 {
    unsafe extern "C" fn hash_first(
        object: *mut libc::dl_phdr_info,
        _: usize,
        hasher: *mut libc::c_void,
    ) -> i32 {
        // SAFETY: the loader describes the program first, whose headers and readable segments stay mapped for good. Nothing
        // writes those that are hashed. `hasher` is the one below.
        unsafe {
            let (object, hasher) = (&*object, &mut *hasher.cast::<Xxh3>());
            let segments = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            for it in segments {
                if it.p_type == libc::PT_LOAD && it.p_flags & (libc::PF_R | libc::PF_W) == libc::PF_R {
                    let start = (object.dlpi_addr + it.p_vaddr) as *const u8;
                    hasher.update(std::slice::from_raw_parts(start, it.p_filesz as usize));
                }
            }
        }
        1
    }
    let mut hasher = Xxh3::new();
    // SAFETY: the callback runs only during this call.
    unsafe { libc::dl_iterate_phdr(Some(hash_first), (&raw mut hasher).cast()) };
    hasher.digest()
}

/// Each process counts as a build of its own.
#[cfg(not(target_os = "linux"))]
fn hash_as_loaded() -> u64 {
    rand::random()
}

/// Whether this text is anywhere in the program. `None` if that cannot be read.
pub fn mentions(text: &str) -> Option<bool> {
    let (program, mut window) = (open()?, Vec::new());
    while (&program).take(PIECE_BYTES as u64).read_to_end(&mut window).ok()? > 0 {
        if memchr::memmem::find(&window, text.as_bytes()).is_some() {
            return Some(true);
        }
        window.drain(..window.len().saturating_sub(text.len()));
    }
    Some(false)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, setrlimit};

    /// The test starts itself again, as processes that can open no file.
    #[test]
    fn programs_that_cannot_read_their_files_have_one_hash_only_if_they_are_the_same() {
        const IS_CHILD: &str = "UNZONED_TEST_PRINTS_ITS_HASH";
        if std::env::var_os(IS_CHILD).is_some() {
            setrlimit(Resource::Nofile, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            assert!(super::open().is_none());
            return eprint!("{:?}", crate::build_hash(None));
        }
        let (own, folder) = (std::env::current_exe().unwrap(), tempfile::tempdir().unwrap());
        // Another process writes the copy, since a file cannot be run while a fork of this one has it open.
        let script = r#"LC_ALL=C sed "s/one constant/$2 constant/" "$0" >"$1" && chmod +x "$1" &&
            exec "$1" --nocapture programs_that_cannot_read_their_files"#;
        let [one, same, other] = ["one", "one", "two"].map(|word| {
            let mut child = Command::new("sh");
            child.args(["-c", script]).arg(&own).arg(folder.path().join("copy")).arg(word);
            let output = child.env(IS_CHILD, "").output().unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stderr
        });
        assert_eq!(one, same);
        assert_ne!(one, other);
    }
}
