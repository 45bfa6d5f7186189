//! Exposes `rand::thread_rng` as a C function, and as a Node addon that exports one function.

use std::ffi::c_void;
use std::mem::transmute;
use std::ptr::null;

type Handle = *const c_void;
type Callback = unsafe extern "C" fn(Handle, Handle) -> Handle;

extern "C" {
    // Node's functions are looked up at run time, so that Python can load the library too.
    fn dlsym(library: Handle, name: *const u8) -> Handle;
}

#[no_mangle]
pub extern "C" fn draw_value() -> i32 {
    rand::random()
}

unsafe extern "C" fn draw_node_value(environment: Handle, _call: Handle) -> Handle {
    let create_integer: extern "C" fn(Handle, i32, &mut Handle) -> i32 =
        transmute(dlsym(null(), b"napi_create_int32\0".as_ptr()));
    let mut value = null();
    create_integer(environment, draw_value(), &mut value);
    value
}

#[no_mangle]
unsafe extern "C" fn napi_register_module_v1(environment: Handle, _exports: Handle) -> Handle {
    let create_function: extern "C" fn(Handle, Handle, usize, Callback, Handle, &mut Handle) -> i32 =
        transmute(dlsym(null(), b"napi_create_function\0".as_ptr()));
    let mut function = null();
    create_function(environment, null(), 0, draw_node_value, null(), &mut function);
    function
}
