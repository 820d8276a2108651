// Signing in and out. A token is stored only after the server has accepted it.

import { useLayoutEffect, useState } from "preact/hooks";
import { useLoader } from "./loader";
import { formatLink, replaceLocation } from "./location";
import { hasErrorKind, postJson, TOKEN_KEY } from "./requests";

async function checkToken(token: string | null): Promise<{ user?: string; refusal?: string }> {
  try {
    return token === null ? {} : { user: await postJson<string>("user", {}, { token }) };
  } catch (error) {
    if (hasErrorKind(error, "unauthorized")) return { refusal: error.message };
    throw error;
  }
}

export function useSession(linkToken?: string) {
  // Each new object causes a check: of its token first, and then of the stored one.
  const [attempt, setAttempt] = useState<{ number: number; token?: string }>({
    number: 0,
    token: linkToken,
  });
  const signIn = (token?: string) => setAttempt(({ number }) => ({ number: number + 1, token }));
  useLayoutEffect(() => {
    if (linkToken === undefined) return;
    signIn(linkToken);
    replaceLocation({ token: undefined });
  }, [linkToken]);
  useLayoutEffect(() => {
    for (const type of ["storage", "unauthorized"]) addEventListener(type, () => signIn());
  }, []);
  const result = useLoader(true, attempt, async () => {
    const offered = await checkToken(attempt.token ?? null);
    if (attempt.token === undefined || offered.user === undefined)
      return { ...(await checkToken(localStorage.getItem(TOKEN_KEY))), ...offered };
    localStorage.setItem(TOKEN_KEY, attempt.token);
    return offered;
  });
  const signOut = () => {
    localStorage.removeItem(TOKEN_KEY);
    signIn();
  };
  return { result, signIn, signOut };
}

export function SignInForm({ onSubmit }: { onSubmit: (token: string) => void }) {
  const [token, setToken] = useState("");
  // Only a cluster has this endpoint.
  const hasProvider = useLoader(true, "sign-on", () => postJson<boolean>("sign-on", {})).value;
  const location = formatLink({}).slice(1);
  const submitToken = (event: Event) => {
    event.preventDefault();
    onSubmit(token.trim());
  };
  return (
    <form id="sign-in" class="page" onSubmit={submitToken}>
      <h2>Sign in</h2>
      {hasProvider && (
        <p>
          <a id="sign-on" href={`sign-on/begin?${new URLSearchParams({ location })}`}>
            Sign in with your identity provider
          </a>
        </p>
      )}
      <p class="muted">
        Enter your access token, or open the URL that <code>cdg web</code> printed.
      </p>
      <input
        id="token"
        type="password"
        autocomplete="off"
        placeholder="Access token"
        aria-label="Access token"
        required
        onInput={(event) => setToken(event.currentTarget.value)}
      />
      <button type="submit">Sign in</button>
    </form>
  );
}
