# The TypeScript client emits a change before earlier responses resolve, so a follower misses it
- Status: fixed
- Kind: wrong answers
- Scripts: `typescript_change_overtakes_response`
- Finder: a model that tested the clients
- Trigger: `since`: `await replica.subscribe({ since })`, then `replica.on("change", ...)`. `read`: a subscriber awaits `readFile` while an edit follows it.
- Symptom: The `change` comes first. In `since` it has no listener yet. In `read` the older text then overwrites it. The text stays `hello`, with no error.
- Expected: The order of `cdg rpc`'s output, so the follower's text is `hello!`.
- Cause: read only. `clients/typescript/src/connection.ts:99` emits after one microtask. A response needs at least two, because `replica.ts:60` awaits it again. So a notification overtakes every response of the same chunk.
- Fix: A notification that follows a response waits for the next turn of the event loop, and all later messages wait behind it.
- Test: the scenario
