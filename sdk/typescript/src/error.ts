/** The error object of the native module. */
export interface ErrorBody {
  code: string;
  retryable: boolean;
  message: string;
  approval_id?: string;
}

/** Why a call failed. */
export class KeymendError extends Error {
  override readonly name = "KeymendError";
  /** A stable code of the nodes' API, `denied`, or `approval_pending`. */
  readonly code: string;
  /** Whether the same call can succeed later. */
  readonly retryable: boolean;
  /** For `approval_pending`, the argument of `keymend approval approve`. */
  readonly approvalId: string | undefined;

  constructor(body: ErrorBody) {
    super(body.message);
    this.code = body.code;
    this.retryable = body.retryable;
    this.approvalId = body.approval_id;
  }
}

export function createInputError(message: string): KeymendError {
  return new KeymendError({ code: "invalid_request", retryable: false, message });
}
