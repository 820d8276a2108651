// Sign-on in the viewer and with `cdg login --oidc`.

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { join } from "node:path";
import { parseLink } from "./browser.js";
import { testViewer } from "./fixture.js";
import { CLIENT_SECRET, generateKey, IdentityProvider } from "./identity-provider.js";
import { THREAD, waitUntil } from "./processes.js";

const ALICE = { email: "alice@example.com", groups: ["shop:engineers", "staff", "unknown"] };

/**
 * @param {import("./processes.js").Workspace} workspace
 * @param {number} nodeCount
 */
async function startSignOn(workspace, nodeCount) {
  const { nodes } = await workspace.startCluster(nodeCount);
  for (const thread of [THREAD, "payroll/export"]) {
    const call = workspace.startReplica({ thread, store: join(workspace.store, thread) });
    await call.appendMessage("user", `prompt of ${thread}`);
    await call("sync");
  }
  const [url, provider] = [`http://${nodes[nodeCount - 1].http_address}`, new IdentityProvider()];
  await provider.start(workspace, `${url}/sign-on/callback`);
  provider.claims = ALICE;
  workspace.writeFiles({ secret: `${CLIENT_SECRET}\n` });
  const enableSignOn = (/** @type {Record<string, string>} */ options = {}) =>
    workspace.runCdg(
      "sign-on",
      "enable",
      "--client-id=cdg",
      "--client-secret-file=secret",
      "--role=shop:engineers:shop=write",
      "--role=staff:shop=read",
      ...Object.entries({ issuer: provider.issuer, "viewer-url": url, ...options }).map(
        ([name, value]) => `--${name}=${value}`,
      ),
    );
  return { nodes, url, provider, enableSignOn };
}

testViewer("the viewer signs on with the roles of the user's groups", async (workspace, tab) => {
  const { nodes, url, enableSignOn } = await startSignOn(workspace, 3);
  await tab.openUrl(`${url}/sign-on/begin`);
  await tab.expectText("#refusal", /has no identity provider/);
  assert.ok(!JSON.stringify(await enableSignOn()).includes(CLIENT_SECRET));

  await tab.openUrl(`http://${nodes[0].http_address}/#thread=${THREAD}`);
  await tab.clickElement("#sign-on");
  await tab.expectText("#user", [ALICE.email]);
  await tab.expectText(".message .text", [`prompt of ${THREAD}`]);
  assert.equal(parseLink(await tab.getUrl()).token, undefined);
  await tab.openUrl(`${url}/#thread=payroll/export`);
  await tab.expectText("#error", /lacks the read role/);
  const [record] = (await workspace.runCdg("token", "list")).tokens;
  assert.deepEqual([record.user, record.roles], [ALICE.email, { shop: "write" }]);

  await workspace.runCdg("sign-on", "disable");
  await tab.openUrl(url);
  await tab.expectText("#refusal", /revoked/);
});

testViewer("`cdg login --oidc` saves a token that expires", async (workspace, tab) => {
  const { provider, enableSignOn } = await startSignOn(workspace, 1);
  await enableSignOn({ "expires-in": "1s" });
  const expired = await workspace.startLogin("--no-browser");
  await tab.openUrl(expired.url);
  const [token] = await tab.listTexts("#token");
  const environment = workspace.environment;
  workspace.environment = { ...environment, CDG_TOKEN: token };
  await waitUntil(() => assert.rejects(workspace.runCdg("threads"), /expired.*cdg login --oidc/));
  workspace.environment = environment;

  await enableSignOn();
  const login = await workspace.startLogin();
  const body = new URLSearchParams({ token, code: "0" });
  const listenerUrl = `http://127.0.0.1:${new URL(login.url).searchParams.get("port")}`;
  assert.equal((await fetch(listenerUrl, { method: "POST", body })).status, 403);
  await tab.openUrl(login.url);
  await tab.clickElement("#continue", ALICE.email);
  assert.match(await login.runCdg("token", "delegate", "--thread", THREAD), /^cdg_d1_/);
  assert.doesNotMatch(await login.runCdg("threads"), /payroll/);
  await assert.rejects(login.runCdg("sign-on", "disable"), /lacks the admin role/);

  provider.claims = { email: "<b>bob</b>", groups: "staff" };
  const remote = await workspace.startLogin("--no-browser");
  await tab.openUrl(remote.url);
  await tab.expectText("main p", /token of <b>bob<\/b>/);
  remote.input?.end((await tab.listTexts("#token"))[0]);
  assert.match(await remote.runCdg("threads"), /shop\/checkout/);
  await assert.rejects(remote.runCdg("token", "delegate", "--thread", THREAD), /lacks the write/);
  // The expired token has been deleted.
  assert.equal((await workspace.runCdg("token", "list")).tokens.length, 2);
});

testViewer("a forged, expired or unentitled sign-on gets no token", async (workspace, tab) => {
  const { url, provider, enableSignOn } = await startSignOn(workspace, 1);
  for (const [options, expected] of /** @type {[Record<string, string>, RegExp][]} */ ([
    [{ issuer: `${provider.issuer}/other` }, /cannot read the identity provider's configuration/],
    [{ "viewer-url": "cdg" }, /must be an https URL/],
    [{ role: "shop=read" }, /expected GROUP:PROJECT=ROLE/],
  ]))
    await assert.rejects(enableSignOn(options), expected);
  await enableSignOn();
  const expectRefusal = async (/** @type {RegExp} */ expected) => {
    await tab.openUrl(`${url}/sign-on/begin`);
    await tab.expectText("#refusal", expected);
  };
  for (const [claims, expected] of /** @type {[typeof provider.claims, RegExp][]} */ ([
    [undefined, /access_denied/],
    [{ ...ALICE, groups: ["<i>sales"] }, /has no role.*<i>sales/],
    [{ ...ALICE, email_verified: false }, /has not verified/],
    [{ ...ALICE, email: "node" }, /reserved/],
    [{ groups: ALICE.groups }, /no claim "email"/],
  ])) {
    provider.claims = claims;
    await expectRefusal(expected);
  }
  // The code of the last attempt has been used.
  const callbackUrl = await tab.getUrl();
  await tab.openUrl(callbackUrl);
  await tab.expectText("#refusal", /refused the code: invalid_grant/);
  assert.match(await (await fetch(callbackUrl)).text(), /did not start this sign-on/);
  await tab.openUrl(callbackUrl.replace("state=02", "state=0000"));
  await tab.expectText("#refusal", /did not start this sign-on/);

  provider.claims = ALICE;
  for (const [changes, key, expected] of /** @type {[object, typeof provider.key, RegExp][]} */ ([
    [{}, generateKey(), /Signature verification failed/],
    [{ exp: 1 }, provider.key, /Expired/],
    [{ aud: "other" }, provider.key, /Invalid audiences/],
    [{ iss: url }, provider.key, /Invalid issuer/],
    [{ nonce: "other" }, provider.key, /Invalid nonce/],
  ])) {
    provider.editResponse = (path, body) => {
      if (path !== "/token") return;
      const [header, payload] = body.id_token.split(".");
      const claims = { ...JSON.parse(Buffer.from(payload, "base64url").toString()), ...changes };
      const content = `${header}.${Buffer.from(JSON.stringify(claims)).toString("base64url")}`;
      const signature = sign(
        "sha256",
        Buffer.from(content),
        createPrivateKey({ key, format: "jwk" }),
      );
      body.id_token = `${content}.${signature.toString("base64url")}`;
    };
    await expectRefusal(expected);
  }
  assert.deepEqual((await workspace.runCdg("token", "list")).tokens, []);
});
