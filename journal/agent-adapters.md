# More agents, and each message's model

Copilot CLI, Gemini CLI and OpenCode were recorded wrongly or not at all. The payloads below were observed by running the real programs against a scripted model.

## One neutral event

Each adapter converts its payload to the documented neutral event, and one function converts that to the existing payload. So privacy rules, proofs and
proxies have no new cases, and the three adapters test the format that other agents must use.

| Observation | Consequence |
| --- | --- |
| Copilot CLI and Gemini CLI send no call ID | The digest of the call, which was the fallback, made a repeated `make` one message under its first prompt. The opening hook now leaves a random ID in a file for the closing hook. |
| Copilot CLI also runs the project hooks of Claude Code | Those ignore its payloads once it has hooks of its own. |
| Copilot CLI's hooks have no reply and no model | The first version read both from the end of its transcript. At the last hook of a run, that still lacked the last two responses, so it could have named an earlier turn's. They are not recorded. |
| No hook names the call that started a subagent | The subagent's prompt equals a parameter of that call, which also separates parallel ones. |
| OpenCode has no closing hook for a failed call, and does not wait for event handlers | The plugin reads failures from its events, and sends everything through one queue. |

The text between calls is left out for these agents. It would be a second text in a spooled event, which redaction would have to find.

## Where the model is stored

Claude Code names the model only in its transcript, which it writes after the hook.

| Option | Why it was or was not chosen |
| --- | --- |
| A header field | Every message of an agent would need format 4, and a saved message could not get it later. |
| The author, or the external ID | Programs filter by the first, and closing hooks look up the second without knowing the model. |
| A system message for each turn | It appears in every transcript, also in earlier releases. |
| **A delta that repeats the message's parent, with the author `model:NAME`** | It needs no new format and no transcript, and can follow the message. It costs one delta for each call and reply. |
