# `call-guesses-types`: `call` cannot send text that looks like a number

**Fixed.** The task was rejected, and changed nothing.

`call support_get who=108123456789012345678` read that id as a float, and `name=123` failed for a `String`. Each value was JSON if it could be, whatever the task wanted.

The command is part of the game's own binary, so it has the schemas that `types` uses. A word is now text wherever the parameter takes text and not that kind of JSON, at any depth, with its digits as they were typed.
The same pass gives a map its integer keys, and a `u128` its 16 bytes. A quoted string means what it did. A type without `JsonSchema` is still guessed at.

## Tests

`a_word_is_read_by_the_type_of_its_parameter`.
