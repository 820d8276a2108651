export type ErrorKind =
  | "not_found"
  | "already_exists"
  | "out_of_range"
  | "invalid_argument"
  | "limit_exceeded"
  | "unavailable"
  | "unauthorized"
  | "corrupt"
  | "storage";

/** A refused request. A refused write has changed nothing. */
export class CdgError extends Error {
  override name = "CdgError";

  constructor(
    readonly kind: ErrorKind,
    message: string,
  ) {
    super(`${kind}: ${message}`);
  }
}

/** The process ended before it responded, so a write may or may not have been saved. */
export class ProcessExitedError extends Error {
  override name = "ProcessExitedError";
}
