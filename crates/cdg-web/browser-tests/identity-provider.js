// A real OpenID Connect provider on loopback. Only its login and consent pages are replaced.

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

export const CLIENT_SECRET = "secret of the client";

export function generateKey() {
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  return { ...privateKey.export({ format: "jwk" }), kid: "key" };
}

export class IdentityProvider {
  /** @type {Record<string, unknown> | undefined} The claims of the next user, who otherwise cancels. */
  claims;
  /** @type {(path: string, body: any) => void} Changes a JSON response before it is sent. */
  editResponse = () => {};
  key = generateKey();
  issuer = "";

  /** @type {(workspace: import("./processes.js").Workspace, redirectUri: string) => Promise<void>} */
  async start(workspace, redirectUri) {
    const server = createServer().listen(0, "127.0.0.1");
    workspace.cleanups.push(() => server.close().closeAllConnections());
    await once(server, "listening");
    // Another host name than the viewer's makes the redirect back a cross-site one.
    this.issuer = `http://localhost:${/** @type {{port: number}} */ (server.address()).port}`;
    const provider = new Provider(this.issuer, {
      clients: [{ client_id: "cdg", client_secret: CLIENT_SECRET, redirect_uris: [redirectUri] }],
      jwks: { keys: [this.key] },
      claims: { email: ["email", "email_verified"], groups: ["groups"] },
      features: { devInteractions: { enabled: false } },
      pkce: { required: () => true },
      findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ ...this.claims, sub }) }),
    });
    provider.use(async (context, next) => {
      // Without the provider's session, each sign-on asks for the user again.
      context.request.headers.cookie = context.get("cookie").replaceAll("_session", "_unused");
      await next();
      this.editResponse(context.path, context.body);
    });
    const handleRequest = provider.callback();
    server.on("request", async (request, response) => {
      if (!request.url?.startsWith("/interaction/")) return handleRequest(request, response);
      if (!this.claims)
        return provider.interactionFinished(request, response, { error: "access_denied" });
      const grant = new provider.Grant({ accountId: "account", clientId: "cdg" });
      grant.addOIDCScope("openid email groups");
      return provider.interactionFinished(request, response, {
        login: { accountId: "account" },
        consent: { grantId: await grant.save() },
      });
    });
  }
}
