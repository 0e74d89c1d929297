# `client-in-a-proxy`: the TypeScript client throws inside Vue, and cannot be required

**Fixed.** Nothing was lost.

Frameworks wrap what is kept in their state in a `Proxy`. A method that is called on the proxy has it for `this`, and a proxy has no `#private` fields, so every call threw a `TypeError`.
The constructor now ties each member to the real client. Making the fields ordinary would have let the framework watch the whole session, and redraw for each ping.

The package was also only a module, which CommonJS can require only in the newest releases of Node. It now has a second build. A program that both imports and requires it gets two copies,
and `instanceof Rejection` holds only within each.

## Tests

"a client works through a proxy, as frameworks wrap it", and the test of the packed package. Both failed before. No real framework was run.
