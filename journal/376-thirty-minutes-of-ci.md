# Thirty minutes of CI

## The problem

`make test` took 30:33 on 32 cores, and must stay under 30 minutes. We had only the end of its table of stages.

## What the table showed

Every small program had ended by 18:48 but `unzoned-store failures`, which began at 16:58 and took 7:33. Its tests take turns, since a new child shares its parent's file locks.
The clusters' tests wait for all small programs, so for nearly six minutes one core worked.

**It now begins first, in a place of its own.** By that table it saves up to 5:43. A whole run was not timed for this page.
To run each of its tests as a process would gain no more, since the simulator's programs end no sooner.

## The handlers' tests

`crates/api/tests/handlers` took over 34 CPU-minutes to compile. We suspected one runaway generic in `changed_keys.rs`. `-Zdump-mono-stats` showed none:

| function | copies | share of the code |
|---|--:|--:|
| `rmp_serde`'s `any_inner`, `any_num` and `read_str_data` | about 2,400 each | 29% |
| `Reader::visit_map` and `visit_seq` | 2,805 and 3,629 | 4% |
| `fields::visit`, with its closures | 1,952 | 2% |
| `Reading::compare`, once for each stored type | 311 | 1% |
| all | 429,755 | 13.9 million statements |

The program has 311 stored types, and each is decoded in a quick and a careful way. A game pays the same for each of its types, but has few. About five CPU-minutes go before any code is generated, on one thread.

| option | verdict |
|---|---|
| Erase the types in the careful pass | It would take out up to half of the copies, for games too. Not built: it rewrites the code that guards stored data |
| No optimisation for this program | Cargo has profiles for packages, and not for their tests |
| **`changed_keys` as a program of its own** | Chosen. Each of its types of key makes two stored types, so by a rough count it has 40% of them. It saves waiting and no CPU |

**That was not enough.** In the next whole build, `handlers` was still the last compiler to run: over 25 CPU-minutes, and over 8:26 on a busy machine. It is still the build's long pole.
The next steps are to split off the tests of changing types, or to erase the careful pass's types.
