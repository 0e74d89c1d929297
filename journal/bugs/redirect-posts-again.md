# A payment that was redirected to its receipt read as declined

Found by an AI model that tested the system and had not written it.

A service took a payment, and answered 302 with its receipt's page. The node sent the `POST` there again, and the game got `Answered` with 405.
A 301 or 302 may mean "ask there" or "your result is there", and neither guess is safe for a payment. The node still repeats the request, but a refusal after that is now `Unknown`.

The author of the fix then saw that [redirect-borrows-a-secret](redirect-borrows-a-secret.md)'s cure had made a second way to the same end: a receipt at another service now gets no credentials, and its 401 would have read as declined. That is `Unknown` too.

It costs a service that has moved by a 301 its plain refusals, until the game lists the new address. The case `found` in the test of redirects shows it.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester had a `POST` redirected by each of the five statuses, to its own service and to another, and then accepted or refused: 20 cases, and two longer chains. Every refusal after a 301 or 302, or at another service, was `Unknown`. But a 303 to the service's own receipt, which then answered 403 or 404, was still `Answered`, in 2 runs of 2.

That is `Unknown` too now: a 303 says that the request was carried out, so it is the likeliest of the three to hide a payment. The case `other` in the test of redirects failed before. A service that declines by a 303 to a 402 loses its plain refusal.

Another AI model that had not written the fix tried again later. It held, with the mending for 303, in 1,085 calls: every chain of one to three of the five redirects within one service, ending in each of seven statuses. Every refusal after a 301, 302 or 303 was `Unknown`. Successes, and plain refusals after only 307 and 308, were `Answered`.
