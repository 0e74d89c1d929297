//! Checks that bytes are text. Nearly all that the runtime reads are short names in ASCII.

/// As [`str::from_utf8`], which takes ten instructions for each byte of a short text.
#[inline]
#[allow(unsafe_code)]
pub fn as_text(bytes: &[u8]) -> Option<&str> {
    let bits = match (bytes.first_chunk().zip(bytes.last_chunk()), bytes) {
        (Some((&first, &last)), _) if bytes.len() <= 16 => {
            u64::from_ne_bytes(first) | u64::from_ne_bytes(last)
        }
        (Some(_), _) => u64::MAX,
        (None, &[a, b, c, d, ..]) => (u32::from_ne_bytes([a, b, c, d])
            | bytes.last_chunk().map_or(0, |&it| u32::from_ne_bytes(it)))
        .into(),
        (None, _) => bytes.iter().fold(0, |all, &byte| all | u64::from(byte)),
    };
    // SAFETY: `bits` has the bits of every byte, or all bits. So these are ASCII.
    if bits & 0x8080_8080_8080_8080 == 0 {
        Some(unsafe { str::from_utf8_unchecked(bytes) })
    } else {
        str::from_utf8(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_that_is_no_text_is_found_at_any_place_of_any_length() {
        for length in 0..40 {
            assert_eq!(as_text(&vec![b'a'; length]), Some(&*"a".repeat(length)));
            for at in 0..length {
                let mut bytes = vec![b'a'; length];
                bytes[at] = 0x80;
                assert_eq!(as_text(&bytes), None);
            }
        }
        assert_eq!(as_text("größe".as_bytes()), Some("größe"));
    }
}
