# A redirect had the use of another service's secret

Found by an AI model that tested the system and had not written it.

## How it showed

The game called only `chat`, which answered with a 307 to a refund at `pay`. The node sent that, with `pay`'s `authorization`.

## Cause

Each request took the headers of whichever service had its origin. A test asserted just that, as if it were a virtue.

## Fix

A service's headers go only with a call that was made to it. Once a redirect leads to another origin, or under the path of another service on the same one, the call goes on with no service's headers, and without the task's own `Authorization` and `Cookie`.
They stay off if it is led back, since the other service then chooses the path.

## What it cost

A service that redirects to another listed one must put what that needs into the address.

## Tests

`a_redirect_is_followed_only_to_a_listed_host_and_gets_the_use_of_no_secret_there` replaces the old test, keeps its other cases, and failed before.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester made 47 calls that were answered with a 3xx, with three listed services, two of them on one origin. They covered all five statuses of redirect, dot segments, and a redirect that led back. No request carried the secret of a service that the game had not called. The called service's own secret did go along to four odd spellings of its neighbour's path on the same origin, such as `/p%61y/x` and `//pay/x`.
