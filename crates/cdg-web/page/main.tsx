// The page is a function of the location and of query results. Preact updates only what changed, so
// focus, selected text and scroll positions stay.

import { render } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { Link, LoadState } from "./components";
import { useLocation } from "./location";
import { SignInForm, useSession } from "./session";
import { ThreadList } from "./thread-list";
import { ThreadPage } from "./thread-page";

function Page() {
  const location = useLocation();
  const { result, signIn, signOut } = useSession(location.token);
  const { user, refusal } = result.value ?? {};
  const { thread } = location;
  useLayoutEffect(() => {
    document.title = thread ? `${thread} · cdg` : "cdg";
  }, [thread]);
  return (
    <>
      <header id="toolbar">
        <Link id="home" to={{ thread: undefined }}>
          <img src="assets/icon.svg" alt="" width="24" height="24" />
          Threads
        </Link>
        {thread && (
          <h1 id="thread-name" class="single-line" title={thread}>
            {thread}
          </h1>
        )}
        {user !== undefined && (
          <>
            <span id="user" class="single-line muted" title={`Signed in as ${user}`}>
              {user}
            </span>
            <button id="sign-out" type="button" onClick={signOut}>
              Sign out
            </button>
          </>
        )}
      </header>
      {refusal && (
        <p id="refusal" class="banner" role="alert">
          The token was refused: {refusal}{" "}
          {user !== undefined && (
            <button type="button" onClick={() => signIn()}>
              Continue as {user}
            </button>
          )}
        </p>
      )}
      <LoadState result={result} />
      {result.value && user === undefined && <SignInForm onSubmit={signIn} />}
      {user !== undefined &&
        (thread ? (
          <ThreadPage key={`${thread} ${user}`} thread={thread} location={location} />
        ) : (
          <ThreadList key={user} search={location.search} />
        ))}
    </>
  );
}

render(<Page />, document.body);
