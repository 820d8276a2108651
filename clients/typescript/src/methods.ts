import type {
  BlameSpan,
  ChangeSpan,
  Comment,
  Conflict,
  DeltaId,
  Message,
  Range,
  Role,
  Splice,
  Status,
  SyncReport,
  Unit,
  Until,
  Version,
} from "./results.js";

type Empty = Record<never, never>;
type Path = { path: string };
type Page = { after?: string; limit?: number };
type Timeout = { timeout_ms?: number };
type Call = { branch?: string; unit?: Unit };
type Read = Call & { version?: Version };
type Write = Read & { request_id?: string };
type Edit = Write & { cause?: DeltaId };
type Versioned<Result = Empty> = Result & { version: Version };

/** The parameters and the result of each method of `cdg rpc`. */
export interface Methods {
  append_message: [
    Write & { role: Role; text: string; parent?: DeltaId; external_id?: string },
    Versioned<{ message: DeltaId; created: boolean }>,
  ];
  extend_message: [Write & { message: DeltaId; text: string }, Versioned];
  get_message: [Call & Timeout & { message: DeltaId }, Message];
  list_messages: [Read & Page & Timeout & { since?: Version }, Versioned<{ messages: Message[] }>];
  create_file: [Edit & Path & { text: string }, Versioned];
  rename_file: [Edit & Path & { to: string }, Versioned];
  remove_file: [Edit & Path, Versioned];
  edit_file: [Edit & Path & { splices: Splice[] }, Versioned<{ length: number }>];
  stat_file: [Read & Path, Versioned<{ length: number }>];
  read_file: [Read & Path & { conflict_markers?: boolean }, Versioned<{ text: string }>];
  read_files: [Read & Page, Versioned<{ files: Record<string, string> }>];
  list_files: [Read & Page, Versioned<{ paths: string[] }>];
  blame_file: [Read & Path & Partial<Range> & { limit?: number }, { spans: BlameSpan[] }];
  list_changes: [
    Read & { message: DeltaId; skip?: number; limit?: number },
    { spans: ChangeSpan[] },
  ];
  add_comment: [Edit & Path & Range & { text: string }, Versioned<{ comment: DeltaId }>];
  list_comments: [
    Read & Page & Partial<Path> & { since?: Version },
    Versioned<{ comments: Comment[] }>,
  ];
  get_state_hash: [Read & Timeout, Versioned<{ hash: string }>];
  create_branch: [Edit & { branch: string; source?: string; switch?: boolean }, Versioned];
  switch_branch: [{ branch: string }, Versioned];
  merge_branch: [
    Omit<Edit, "version"> & { branch: string; into?: string },
    Versioned<{ conflicts: Conflict[] }>,
  ];
  list_branches: [Call & Page, { branches: string[] }];
  list_conflicts: [
    Read & Timeout & Partial<Path> & { skip?: number; limit?: number; details?: boolean },
    { conflicts: Conflict[] },
  ];
  resolve_conflicts: [Edit & Path, Versioned];
  rotate_actor: [Call, { actor: string }];
  sync: [
    Timeout & { until?: Until; wait_for_snapshots?: boolean; adopt_cluster?: boolean },
    SyncReport,
  ];
  connect: [{ until?: Until }, Empty];
  disconnect: [Empty, Empty];
  subscribe: [Call & { since?: Version }, Empty];
  unsubscribe: [Empty, Empty];
  get_status: [Call, Status];
}

/** The parameters are optional if each of them is. */
export type Arguments<Name extends keyof Methods> = Empty extends Methods[Name][0]
  ? [parameters?: Methods[Name][0]]
  : [parameters: Methods[Name][0]];
export type Result<Name extends keyof Methods> = Methods[Name][1];
