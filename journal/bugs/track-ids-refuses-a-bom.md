# `track-ids-refuses-a-bom`: an export that was saved with a BOM is refused

**Fixed.** `track-ids` said that its input was not what `export` prints, and changed nothing. It now skips the mark.

The test is `track_ids_reads_an_empty_export_that_was_saved_with_a_bom_and_crlf`.
