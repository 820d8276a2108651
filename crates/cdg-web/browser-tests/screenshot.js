// Writes a screenshot of a scripted example thread: node screenshot.js OUTPUT.png

import { launchBrowser, SELECTED_MESSAGE, Tab } from "./browser.js";
import { Workspace } from "./processes.js";

const PATH = "src/payments/charge.rs";
const ORIGINAL_CODE = `//! Charges a card through the payment gateway.

use crate::gateway::{Gateway, GatewayError};
use crate::order::{Order, Receipt};

/// Charges the order's total to its card.
pub async fn charge(gateway: &Gateway, order: &Order) -> Result<Receipt, GatewayError> {
    let request = order.build_request();

    gateway.submit(&request).await
}
`;
const RETRY_LOOP = `let mut delay = INITIAL_DELAY;
    for attempt in 1..MAX_ATTEMPT_COUNT {
        match gateway.submit(&request).await {
            Err(GatewayError::Timeout) => warn!(attempt, "gateway timed out"),
            result => return result,
        }
        sleep(add_jitter(delay)).await;
        delay *= 2;
    }
    `;
const RETRY_CONSTANTS =
  "const MAX_ATTEMPT_COUNT: u32 = 4;\nconst INITIAL_DELAY: Duration = Duration::from_millis(200);\n\n";

const workspace = new Workspace();

/** @param {string} author */
function startAuthor(author) {
  const call = workspace.startReplica({ thread: "shop/retry-payments", author });
  return {
    call,
    appendMessage: call.appendMessage,
    /** @type {(anchor: string, text: string, cause: string) => Promise<void>} */
    insertBefore: async (anchor, text, cause) => {
      const offset = (await call("read_file", { path: PATH })).text.indexOf(anchor);
      await call("edit_file", { path: PATH, splices: [[offset, 0, text]], cause });
    },
  };
}

const [user, agent, subagent] = ["joelle", "agent", "subagent"].map(startAuthor);
for (const path of ["Cargo.toml", "README.md", "src/gateway.rs", "src/order.rs", PATH]) {
  await user.call("create_file", { path, text: path === PATH ? ORIGINAL_CODE : "" });
}
const prompt = await user.appendMessage(
  "user",
  "Checkout fails whenever the gateway times out. Retry, but never charge a card twice.",
);
const reply = await agent.appendMessage(
  "assistant",
  "I'll add exponential backoff, while a subagent makes the request idempotent.",
  prompt,
);
await subagent.call("create_branch", { branch: "idempotency" });
const retryEdit = await agent.appendMessage(
  "tool",
  `Edit ${PATH}\nRetry timeouts with backoff and jitter`,
  reply,
);
await agent.insertBefore("gateway.submit", RETRY_LOOP, retryEdit);
await agent.insertBefore("/// Charges the", RETRY_CONSTANTS, retryEdit);
const keyEdit = await subagent.appendMessage(
  "tool",
  `Edit ${PATH}\nDerive an idempotency key from the order`,
  reply,
);
await subagent.insertBefore(
  "let request",
  '// The gateway ignores a repeated key, so a retry cannot charge twice.\n    let key = format!("order-{}-v{}", order.id, order.revision);\n    ',
  keyEdit,
);
await subagent.insertBefore(";\n\n    gateway.submit", ".with_idempotency_key(key)", keyEdit);
await subagent.call("create_file", {
  path: "tests/retry.rs",
  text: "#[test]\nfn retry_reuses_the_key() {}\n",
  cause: keyEdit,
});
await agent.call("merge_branch", { branch: "idempotency" });
await agent.appendMessage(
  "assistant",
  "Merged. A timeout is now retried three times with the same key.",
  prompt,
);

const browser = await launchBrowser();
try {
  const tab = new Tab(await browser.newPage());
  await tab.openUrl(`${await workspace.startViewer("--store", workspace.store)}&path=${PATH}`);
  await tab.clickText("with_idempotency_key");
  await tab.expectText("#code >>> .mark-change", /with_idempotency_key/);
  await tab.expectText(SELECTED_MESSAGE, /Derive/);
  await tab.expectText("#step", /Step/);
  await tab.page.screenshot({ path: process.argv[2] });
} finally {
  await browser.close();
  await workspace.cleanUp();
}
