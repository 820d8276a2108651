export { CdgError, type ErrorKind, ProcessExitedError } from "./errors.js";
export type { Methods } from "./methods.js";
export { Replica, type ReplicaOptions } from "./replica.js";
export type * from "./results.js";
